const REQUEST_TIMEOUT_MILLIS = 4000;

let credential = "";

/** The node answered with a problem document. */
class ProblemError extends Error {
  constructor(problem) {
    super(problem.detail);
    this.status = problem.status;
  }
}

/** Keeps an integer beyond 2^53, such as a large sum, exact. */
function reviveInteger(name, value, context) {
  return !Number.isSafeInteger(value) && /^-?\d+$/.test(context?.source) ? BigInt(context.source) : value;
}

/** Sends a POST if there is a `body`, and otherwise a GET. `path` is relative, so the page works behind a proxy's prefix. */
async function requestJson(path, body) {
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers: credential ? {Authorization: `Bearer ${credential}`} : {},
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  const answer = JSON.parse(await response.text(), reviveInteger);
  if (!response.ok) {
    throw new ProblemError(answer);
  }
  return answer;
}

function describeFailure(failure) {
  return failure instanceof ProblemError
    ? `The node at ${location.host} reports: ${failure.message}.`
    : `The node at ${location.host}, which serves this page, does not answer.`;
}
