# A batch read of text that JSON escapes never got a response

- **Found** by an independent test of the memory bounds.
- **How it showed.** Batch reads of events with control characters hung, and their buffers were never released.
- **Cause.** JSON takes six bytes for such a character. The response was compared with the node's budget only after it was encoded, by which time direct memory had run out. A future then discarded the error.
- **Fix.** The response is charged while it is encoded, and replaced with a refusal at the limit. Any other failure of the encoding releases the buffer and closes the connection.
- **Test.** `HttpResponsesTest`. It uses the new interface, so it was not run without the fix.
- **Elsewhere.** Every HTTP response passes through `HttpResponses.encodeResponse`. The binary protocol does not escape.
- **Cost.** One comparison per 8 KB of a response.
