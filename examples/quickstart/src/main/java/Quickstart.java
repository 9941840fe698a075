import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.ReadResult;
import com.nivaro.velocity.client.VelocityClient;

/** Appends a charge, reads its merchant and refunds it. The argument is the {@code host:port} of any node. */
public final class Quickstart {
    public static void main(String[] arguments) {
        try (VelocityClient client = VelocityClient.builder().servers(arguments[0]).connect()) {
            AppendResult charge = client.append("transactions",
                    Event.withId("order-1").with("card", "5500").with("merchant", "bookshop").with("amount", 4200));
            System.out.println("card spend_5m: " + charge.aggregates().getLong("spend_5m"));

            ReadResult merchant = client.read("transactions", "merchant", "bookshop",
                    ReadOptions.DEFAULTS.withMinPosition(charge.getToken()));
            System.out.println("merchant count_5m: " + merchant.aggregates().getLong("count_5m"));

            DecisionResult refund = client.decide("transactions",
                    DecisionRequest.of("refund", "order-1-refund", "5500").withEventId("order-1").with("amount", 4200));
            System.out.println("refund approved: " + refund.approved());
        }
    }
}
