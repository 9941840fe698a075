package com.example;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.Futures;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.VelocityException;
import io.vertx.core.AbstractVerticle;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.json.JsonObject;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.BodyHandler;

/** Scores card authorizations over HTTP. */
public final class ScorerVerticle extends AbstractVerticle {
    private static final long MAX_SPEND_CENTS = 100_000;

    private final VelocityClient client;

    ScorerVerticle(VelocityClient client) {
        this.client = client;
    }

    public static void main(String[] arguments) {
        VelocityClient client = VelocityClient.builder()
                .servers(System.getProperty("velocity.servers", "127.0.0.1:7400"))
                .connect();
        Runtime.getRuntime().addShutdownHook(new Thread(client::close));
        Vertx.vertx().deployVerticle(new ScorerVerticle(client)).onFailure(failure -> {
            failure.printStackTrace();
            System.exit(1);
        });
    }

    @Override
    public void start(Promise<Void> started) {
        Router router = Router.router(vertx);
        router.post("/scores").handler(BodyHandler.create(false)).handler(this::scoreAuthorization);
        vertx.createHttpServer()
                .requestHandler(router)
                .listen(Integer.getInteger("server.port", 8080), "127.0.0.1")
                .<Void>mapEmpty()
                .onComplete(started);
    }

    private void scoreAuthorization(RoutingContext request) {
        JsonObject authorization = request.body().asJsonObject();
        // getLong and getString convert any number, which can truncate an amount or drop digits of a card number.
        if (!(authorization != null
                && authorization.getValue("id") instanceof String id
                && authorization.getValue("card") instanceof String card
                && authorization.getValue("merchant") instanceof String merchant
                && authorization.getValue("amount") instanceof Number amount
                && (amount instanceof Integer || amount instanceof Long))) {
            request.response()
                    .setStatusCode(400)
                    .end("id, card and merchant must be strings, and amount a 64-bit integer of cents");
            return;
        }
        Event event =
                Event.withId(id).with("card", card).with("merchant", merchant).with("amount", amount.longValue());
        // With the context, the handlers run on this verticle's thread and not on the client's I/O thread.
        Future.fromCompletionStage(client.appendAsync("transactions", event), context)
                .map(charge -> charge.aggregates().getLong("spend_5m"))
                .onSuccess(spend -> request.json(JsonObject.of("spend", spend, "suspicious", spend > MAX_SPEND_CENTS)))
                .onFailure(failure -> request.fail(getHttpStatus(failure), failure));
    }

    private static int getHttpStatus(Throwable failure) {
        return Futures.unwrapFailure(failure) instanceof VelocityException refusal
                ? refusal.getCode().getHttpStatus()
                : 500;
    }
}
