package com.example;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.concurrent.CompletableFuture;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.http.HttpStatusCode;
import org.springframework.http.ProblemDetail;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;

/** Scores card authorizations over HTTP. The client's metrics appear under {@code /actuator/metrics}. */
@SpringBootApplication
public class ScorerApplication {
    private static final long MAX_SPEND_CENTS = 100_000;

    record Authorization(String id, String card, String merchant, long amount) {}

    record Score(long spend, boolean suspicious) {}

    public static void main(String[] arguments) {
        SpringApplication.run(ScorerApplication.class, arguments);
    }

    /** Spring closes the client at shutdown, which waits for the unfinished calls. */
    @Bean
    VelocityClient createClient(@Value("${velocity.servers}") String servers) {
        return VelocityClient.builder().servers(servers).connect();
    }

    @RestController
    static class ScoreController {
        private final VelocityClient client;

        ScoreController(VelocityClient client) {
            this.client = client;
        }

        @PostMapping("/scores")
        CompletableFuture<Score> scoreAuthorization(@RequestBody Authorization authorization) {
            Event event = Event.withId(authorization.id())
                    .with("card", authorization.card())
                    .with("merchant", authorization.merchant())
                    .with("amount", authorization.amount());
            return client.appendAsync("transactions", event)
                    .thenApply(charge -> charge.aggregates().getLong("spend_5m"))
                    .thenApply(spend -> new Score(spend, spend > MAX_SPEND_CENTS));
        }

        @ExceptionHandler
        ProblemDetail describeFailure(VelocityException failure) {
            return ProblemDetail.forStatusAndDetail(
                    HttpStatusCode.valueOf(failure.getCode().getHttpStatus()), failure.getMessage());
        }
    }
}
