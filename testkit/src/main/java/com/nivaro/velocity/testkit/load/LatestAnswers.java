package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.client.Answer;
import org.jspecify.annotations.Nullable;

/** The latest answer of a read or a refund on a verified card and merchant, as sources of tokens. Thread-safe. */
final class LatestAnswers {
    record KeyedAnswer(int key, Answer answer) {}

    private volatile @Nullable KeyedAnswer cardAnswer;
    private volatile @Nullable KeyedAnswer merchantAnswer;

    void setAnswer(boolean isMerchant, int key, Answer answer) {
        if (isMerchant) {
            merchantAnswer = new KeyedAnswer(key, answer);
        } else {
            cardAnswer = new KeyedAnswer(key, answer);
        }
    }

    @Nullable
    KeyedAnswer findAnswer(boolean isMerchant) {
        return isMerchant ? merchantAnswer : cardAnswer;
    }
}
