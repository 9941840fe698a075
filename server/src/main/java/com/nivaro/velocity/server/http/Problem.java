package com.nivaro.velocity.server.http;

import com.nivaro.velocity.client.Futures;
import com.nivaro.velocity.client.ReadAnswer;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An RFC 9457 problem document.
 *
 * @param readAnswer for a read that found nothing, the position and freshness of that answer
 */
record Problem(
        int status,
        String code,
        String detail,
        boolean retryable,
        boolean outcomeUnknown,
        @Nullable ReadAnswer readAnswer) {
    private static final Logger LOGGER = LoggerFactory.getLogger(Problem.class);

    private static final String INTERNAL_ERROR = "internal_error";
    private static final String METHOD_NOT_ALLOWED = "method_not_allowed";

    static final List<String> CODES = Stream.concat(
                    Stream.of(ErrorCode.values())
                            .filter(code -> !code.isClientSide())
                            .map(ErrorCode::getExternalName),
                    Stream.of(INTERNAL_ERROR, METHOD_NOT_ALLOWED))
            .toList();

    static Problem of(ErrorCode code, String detail) {
        return new Problem(
                code.getHttpStatus(),
                code.getExternalName(),
                detail,
                code.isRetryable(),
                code == ErrorCode.OUTCOME_UNKNOWN,
                null);
    }

    static Problem fromFailure(Throwable failure) {
        if (Futures.unwrapFailure(failure) instanceof VelocityException exception) {
            return exception.getCode() == ErrorCode.CLIENT_CLOSED
                    ? of(ErrorCode.NO_QUORUM, "this node is stopping")
                    : of(exception.getCode(), String.valueOf(exception.getMessage()));
        }
        LOGGER.error("an HTTP request failed unexpectedly", failure);
        return new Problem(500, INTERNAL_ERROR, "unexpected failure; see the node's log", true, true, null);
    }

    static Problem createMissingEvent(ReadAnswer answer) {
        ErrorCode code = ErrorCode.NOT_FOUND;
        return new Problem(
                code.getHttpStatus(),
                code.getExternalName(),
                "the key has no event with this id",
                false,
                false,
                answer);
    }

    static Problem createMethodNotAllowed(HttpMethod method, String allowedMethods) {
        return new Problem(
                405,
                METHOD_NOT_ALLOWED,
                "method %s is not allowed; use %s".formatted(method, allowedMethods),
                false,
                false,
                null);
    }
}
