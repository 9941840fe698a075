package com.nivaro.velocity.ingest;

import static com.nivaro.velocity.ingest.EventFormat.createInputError;

import java.math.BigDecimal;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Converts text to an {@code int}. An amount is scaled exactly, and is never rounded.
 *
 * @param decimalsByName for each field that is written in major units, its number of decimal places
 * @param decimalSeparator of those fields; the other of '.' and ',' can group their digits
 */
public record IntegerFormat(Map<String, Integer> decimalsByName, char decimalSeparator) {
    public static final IntegerFormat DEFAULTS = new IntegerFormat(Map.of(), '.');

    private static final int MAX_DECIMALS = 18;
    private static final Pattern FORMATTED_NUMBER = Pattern.compile("[0-9][.,'’\\h][0-9]");

    /** From the first digit, or the separator before it, to the last digit. */
    private static final Pattern NUMBER = Pattern.compile("[.,]?[0-9](.*[0-9])?");

    private static final Pattern CURRENCY_SYMBOL = Pattern.compile("(US|CA|AU|NZ|HK|SG|MX|NT|[ACRS])\\$|\\p{Sc}");
    private static final Pattern EXPONENT = Pattern.compile("[0-9][Ee][-+]?[0-9]");
    private static final Pattern SPACE = Pattern.compile("\\h");

    /** By the text around the number, which 0 replaces. Accountants write a negative amount in parentheses. */
    private static final Map<String, Integer> SIGNS = Map.of("0", 1, "+0", 1, "0+", 1, "-0", -1, "0-", -1, "(0)", -1);

    /** Three digits after the separator, as in 1.200, are more probably thousands. ₹.500 is 500 rupees. */
    private static final Pattern PROBABLE_THOUSANDS = Pattern.compile("([1-9][0-9]{0,2})?[.,][0-9]{3}");

    /** Japanese invoices end a positive amount with a hyphen, as in ¥10,000-. */
    private static final Pattern TERMINATED_YEN = Pattern.compile("[¥￥]\\h*[0-9,]+\\h*[-−]");

    /** The cent, its full-width form, the mill and the pfennig. */
    private static final Pattern MINOR_UNIT_SYMBOL = Pattern.compile("[¢￠₥₰]");

    private static final Pattern POINT_AMOUNT = compileAmount("\\.", ",");
    private static final Pattern COMMA_AMOUNT = compileAmount(",", ".");

    public IntegerFormat {
        if (decimalSeparator != '.' && decimalSeparator != ',') {
            throw new IllegalArgumentException("--decimal-separator must be '.' or ','");
        }
        if (decimalsByName.values().stream().anyMatch(decimals -> decimals < 0 || decimals > MAX_DECIMALS)) {
            throw new IllegalArgumentException("--decimals must be from 0 to " + MAX_DECIMALS);
        }
    }

    /** Returns whether {@code text} has a separator between digits that no option explains. */
    boolean lacksDecimalsOption(String name, String text) {
        return !decimalsByName.containsKey(name)
                && FORMATTED_NUMBER.matcher(text).find();
    }

    public static String describeDecimalsOption(String name) {
        return ("%s has a decimal or thousands separator, but its type is int; write only digits, in minor units (2500 for 25.00),"
                        + " or ingest with --decimals %s=2, and with --decimal-separator , for 25,00; if 25.0 means 25, give --decimals %s=0")
                .formatted(name, name, name);
    }

    long parseInteger(String name, String text) {
        Integer decimals = decimalsByName.get(name);
        try {
            return decimals == null ? Long.parseLong(text) : parseAmount(name, text, decimals);
        } catch (NumberFormatException | ArithmeticException _) {
            throw createInputError(
                    lacksDecimalsOption(name, text)
                            ? describeDecimalsOption(name)
                            : name + " must be a 64-bit integer, without a unit; a currency symbol needs --decimals");
        }
    }

    private long parseAmount(String name, String text, int decimals) {
        if (decimals > 0 && MINOR_UNIT_SYMBOL.matcher(text).find()) {
            throw createInputError(name
                    + " has the symbol of a minor unit, but --decimals reads major units; write 0.50 for 50 cents");
        }
        if (text.chars().anyMatch(character -> character > '9' && Character.isDigit(character))) {
            throw createInputError(name + " has digits other than 0 to 9; convert them");
        }
        if (TERMINATED_YEN.matcher(text).matches()) {
            throw createInputError(name
                    + " is in yen and ends with a hyphen, which can be a sign or a terminator;"
                    + " remove it, and write the sign of a negative amount first");
        }
        Matcher number = NUMBER.matcher(text);
        if (!number.find()) {
            throw createInputError(name + " has no digit; if it means an absent value, list it in --null-values");
        }
        int sign = parseSign(name, text.substring(0, number.start()) + "0" + text.substring(number.end()));
        Matcher amount = (decimalSeparator == '.' ? POINT_AMOUNT : COMMA_AMOUNT).matcher(number.group());
        if (!amount.matches()) {
            if (EXPONENT.matcher(text).find()) {
                throw createInputError(name + " has an exponent, which can hide digits; export it with all of them");
            }
            throw createInputError("%s is not an amount with the decimal separator '%s'; check --decimal-separator"
                    .formatted(name, decimalSeparator));
        }
        String fraction = amount.group("fraction") == null ? "" : amount.group("fraction");
        BigDecimal value = new BigDecimal(amount.group("whole").replaceAll("[^0-9]", "") + "." + fraction);
        if (value.stripTrailingZeros().scale() > decimals
                || (fraction.length() == 3
                        && decimals < 3
                        && PROBABLE_THOUSANDS.matcher(amount.group()).matches())) {
            throw createInputError("%s has more than %s decimal places; check --decimals and --decimal-separator"
                    .formatted(name, decimals));
        }
        return (sign < 0 ? value.negate() : value).movePointRight(decimals).longValueExact();
    }

    /** {@code affixes} is an amount whose number is replaced by 0. */
    private static int parseSign(String name, String affixes) {
        Integer sign = SIGNS.get(SPACE.matcher(CURRENCY_SYMBOL.matcher(affixes).replaceFirst(""))
                .replaceAll("")
                .replace('−', '-'));
        if (sign == null) {
            throw createInputError(name
                    + " has other text beside its number than one sign or a pair of parentheses, and one currency symbol;"
                    + " remove any currency code or unit, and write a debit or credit marker as a sign");
        }
        return sign;
    }

    private static Pattern compileAmount(String decimalSeparator, String groupSeparator) {
        return Pattern.compile(
                "(?<whole>[0-9]{0,30}|[1-9][0-9]{0,2}(G[0-9]{2,3}){0,9}G[0-9]{3})(D(?<fraction>[0-9]{1,30}))?"
                        .replace("G", "[" + groupSeparator + "'’\\h]")
                        .replace("D", decimalSeparator));
    }
}
