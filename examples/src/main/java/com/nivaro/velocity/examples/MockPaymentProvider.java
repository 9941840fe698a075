package com.nivaro.velocity.examples;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;

/** Records each payout as a file that is named after its idempotency key, so that it outlives the caller's process. */
public record MockPaymentProvider(Path payoutDirectory) implements PaymentProvider {
    @Override
    public void payRefund(UUID idempotencyKey, String chargeId, long amountCents) throws IOException {
        Path payoutFile = Files.createDirectories(payoutDirectory).resolve(idempotencyKey.toString());
        try {
            Files.writeString(payoutFile, chargeId + " " + amountCents, StandardOpenOption.CREATE_NEW);
            System.out.printf("provider: refunded %s of %s for %s%n", amountCents, chargeId, idempotencyKey);
        } catch (FileAlreadyExistsException exception) {
            System.out.printf("provider: ignored a repetition of %s%n", idempotencyKey);
        }
    }
}
