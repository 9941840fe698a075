package com.nivaro.velocity.server.http;

import static com.nivaro.velocity.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.Credential;
import com.nivaro.velocity.server.InProcessCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** The status page of three real nodes, in headless Chromium. Needs {@code chromium} and {@code chromedriver} on PATH. */
@Tag("extended")
class StatusPageTest {
    private static final String MARKUP_CARD = "<img src=x onerror=alert(1)>";

    private final Credential credential = Credential.generate();

    @TempDir
    Path directory;

    private InProcessCluster cluster;
    private ChromeDriver browser;

    @BeforeEach
    void startBrowser() {
        ChromeOptions options = new ChromeOptions()
                .setBinary(findProgram("chromium"))
                .addArguments(
                        "--headless",
                        "--disable-gpu",
                        "--disable-quic",
                        "--no-first-run",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync",
                        "--disable-dev-shm-usage");
        if (System.getProperty("user.name").equals("root")) {
            // Chromium does not start as root with its sandbox.
            options.addArguments("--no-sandbox");
        }
        options.setCapability(ChromeOptions.LOGGING_PREFS, Map.of(LogType.BROWSER, "ALL"));
        browser = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(findProgram("chromedriver"))
                        .build(),
                options);
    }

    @AfterEach
    void stopBrowserAndCluster() throws IOException {
        try (InProcessCluster _ = cluster) {
            if (browser != null) {
                browser.quit();
            }
        }
    }

    @Test
    void looksUpAKeyAsTextAndKeepsItOutOfUrls() throws IOException {
        openPage("");
        waitForText("#verdict", "Healthy");
        assertThat(readText("#zones")).contains("Zone a", "Zone b", "Zone c", "Node 3");
        assertThat(readText("#partitions")).contains("owner", "follower", "Metadata");
        assertThat(readText("body")).doesNotContain("NaN", "undefined", "Sign in");
        try (RawHttpConnection http = new RawHttpConnection(cluster.getHttpPort(2))) {
            http.post(
                            "/v1/streams/transactions/events?timeout_ms=30000",
                            "{'id':'e','fields':{'card':'%s','merchant':'m','amount':1250}}".formatted(MARKUP_CARD))
                    .requireOk();
        }

        submitText("lookup-key-value", MARKUP_CARD);
        waitForText("#lookup-result", "1,250");
        assertThat(readText("#lookup-result")).contains(MARKUP_CARD, "spend_5m", "merchant=m amount=1250");
        assertThat(browser.findElements(By.tagName("img"))).isEmpty();
        submitText("lookup-key-value", "4".repeat(257));
        waitForText("#lookup-result", "256");

        assertThat(browser.getCurrentUrl()).isEqualTo(getPageUrl());
        assertThat((List<?>) browser.executeScript(
                        "return performance.getEntriesByType('resource').map(entry => entry.name)"))
                .map(url -> url.toString().replace(getPageUrl(), ""))
                .containsOnly(
                        "v1/status",
                        "v1/streams",
                        "v1/streams/transactions/keys/read",
                        "v1/streams/transactions/events/list");
        assertThat(browser.manage().logs().get(LogType.BROWSER))
                .map(LogEntry::getMessage)
                .isEmpty();
        assertThat(browser.executeScript(
                        "try { document.body.innerHTML = '<b>'; } catch (error) { return error.message; }"))
                .asString()
                .as("the Content-Security-Policy forbids markup from strings")
                .contains("TrustedHTML");
    }

    @Test
    void showsNoMisleadingFiguresInALookup() throws IOException {
        cluster = new InProcessCluster(directory, "");
        Files.writeString(directory.resolve("schema.yaml"), """
                streams:
                  transactions:
                    fields: {card: string, amount: int}
                    primary_key: card
                    aggregates: {card: {last_time: {function: last, field: time, window: lifetime}}}
                """);
        cluster.startAllNodes();
        browser.manage().window().setSize(new Dimension(1280, 900));
        browser.get(getPageUrl());
        try (RawHttpConnection http = new RawHttpConnection(cluster.getHttpPort(2))) {
            http.post(
                            "/v1/streams/transactions/events?timeout_ms=30000",
                            "{'id':'%s','time':1700000000000,'fields':{'card':'4000','amount':123456789}}"
                                    .formatted(new UUID(1, 1)))
                    .requireOk();
        }
        waitForText("#lookup-key-name", "card");

        submitText("lookup-key-value", "4000");
        waitForText("#lookup-result", "amount=123456789");
        assertThat(readText("#lookup-result tbody")).contains("last_time", "2023-11-14T22:13:20.000Z");
        assertThat((List<?>) browser.executeScript("""
                        return [...document.querySelectorAll('.events td')].map(cell => {
                          const range = document.createRange();
                          range.selectNodeContents(cell);
                          return String(range.getClientRects().length);
                        })"""))
                .as("the lines of each cell")
                .map(Object::toString)
                .containsOnly("1");

        Object textWhileWaiting = browser.executeScript("""
                document.getElementById('lookup-key-value').value = '4000 ';
                document.getElementById('lookup').requestSubmit();
                return document.getElementById('lookup-result').innerText""");
        assertThat(textWhileWaiting).asString().doesNotContain("last_time");
        waitForText("#lookup-result", "white space");
    }

    @Test
    void showsStoppedNodesAndTheLossOfItsOwnNode() throws IOException {
        openPage("");
        waitForText("#verdict", "Healthy");

        cluster.stopNode(3);
        waitForText("#node-3", "Down");
        waitForText("#verdict", "Degraded");
        assertThat(readText("#problems")).contains("node 3");
        waitForText("#problems", "they stop if another of their nodes fails");
        assertThat(readText("#partitions")).contains("Unreachable");
        cluster.stopNode(2);
        waitForText("#verdict", "Partitions unavailable");
        browser.navigate().refresh();
        waitForText("#verdict", "Partitions unavailable");

        cluster.stopNode(1);
        waitForText("#verdict", "No connection");
        waitForText("#connection-error", "which serves this page, does not answer");
        assertThat(browser.findElement(By.id("cluster")).getDomAttribute("class"))
                .contains("outdated");

        cluster.startAllNodes();
        waitForText("#verdict", "Healthy");
        assertThat(readText("body")).doesNotContain("does not answer");
    }

    @Test
    void asksForACredentialAndStoresItNowhere() throws IOException {
        Files.writeString(
                directory.resolve("credentials"),
                "viewer %s transactions=read\n".formatted(Credential.computeHash(credential.getSecret())));
        openPage("credentials_file: credentials\nallow_plaintext: true\n");
        waitForText("#verdict", "Signed out");
        assertThat(readText("body")).contains("Credential").doesNotContain("Zone");

        submitText("credential", "wrong");
        waitForText("#sign-in-error", "unknown or revoked");
        submitText("credential", credential.getSecret());
        waitForText("#verdict", "Healthy");
        submitText("lookup-key-value", "4000");
        waitForText("#lookup-result", "count_5m");
        assertThat(browser.getCurrentUrl()).isEqualTo(getPageUrl());
        assertThat(browser.executeScript("return localStorage.length + sessionStorage.length + document.cookie.length"))
                .isEqualTo(0L);

        browser.findElement(By.id("sign-out")).click();
        waitForText("#verdict", "Signed out");
    }

    private void openPage(String extraSettings) throws IOException {
        cluster = new InProcessCluster(directory, extraSettings);
        cluster.startAllNodes();
        browser.get(getPageUrl());
    }

    private String getPageUrl() {
        return "http://127.0.0.1:%s/".formatted(cluster.getHttpPort(1));
    }

    private void submitText(String inputId, String text) {
        WebElement input = browser.findElement(By.id(inputId));
        input.clear();
        input.sendKeys(text, Keys.ENTER);
    }

    /** Reads in one step, because the page replaces its elements every second. */
    private String readText(String selector) {
        return (String) browser.executeScript("return document.querySelector(arguments[0])?.innerText ?? ''", selector);
    }

    private void waitForText(String selector, String expectedText) {
        waitUntil(selector + " shows " + expectedText, () -> readText(selector).contains(expectedText));
    }

    private static File findProgram(String name) {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                .map(searchDirectory -> new File(searchDirectory, name))
                .filter(File::canExecute)
                .findFirst()
                .orElseThrow(() -> new AssertionError(name + " is not on PATH; .ci/run installs it"));
    }
}
