package com.nivaro.velocity.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaCall;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchitectureTest {
    private static final String ROOT = "com.nivaro.velocity";
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(location -> !location.contains("/client/shaded/"))
            .importPackages(ROOT);
    private static final String[] CORE_PACKAGES = getPackages("raft processor engine");

    private static final Pattern NONDETERMINISTIC_CALL = Pattern.compile(String.join(
            "|",
            List.of(
                    "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|getenv|exit)\\(.*",
                    "java\\.time\\.\\w+\\.now\\(.*",
                    "java\\.lang\\.Math\\.random\\(\\)",
                    "java\\.util\\.UUID\\.randomUUID\\(\\)",
                    "java\\.util\\.(Random|SplittableRandom|Date)\\.<init>\\(\\)",
                    ".*\\.parallel(Stream)?\\(\\)")));

    // The generator and the checker in testkit see only what a client sees, so they share no code with the engine.
    @ParameterizedTest(name = "{0} uses only {1}")
    @CsvSource({
        "protocol, protocol",
        "transport, transport",
        "client, protocol transport",
        "checker, protocol",
        "testkit, protocol client checker",
        "ingest, protocol client",
        "kafka, protocol client ingest",
        "offline, protocol client ingest raft processor storage",
        "raft, protocol",
        "processor, protocol",
        "engine, protocol raft processor",
        "storage, protocol raft processor",
        "migration, protocol raft processor storage",
        "objectstore, storage",
        "server, protocol transport client raft processor engine storage",
        "cli, protocol client processor storage objectstore server testkit ingest kafka offline"
    })
    void modulesDependOnlyOnTheListedModules(String module, String allowedModules) {
        noClasses()
                .that()
                .resideInAnyPackage(getPackages(module))
                .should()
                .dependOnClassesThat(resideInAnyPackage(ROOT + "..")
                        .and(resideOutsideOfPackages(getPackages(module + " " + allowedModules))))
                .check(CLASSES);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cli",
                "client",
                "engine",
                "offline",
                "processor",
                "protocol",
                "raft",
                "server",
                "storage",
                "testkit"
            })
    void packagesHaveNoCycles(String module) {
        // Each package is a slice of its own, the module's root package included.
        slices().matching(ROOT + ".(**)")
                .that(describe("are in " + module, slice -> (slice.getNamePart(1) + ".").startsWith(module + ".")))
                .should()
                .beFreeOfCycles()
                .check(CLASSES);
    }

    @Test
    void onlyTheMigrationUsesRocksDb() {
        noClasses()
                .that()
                .resideOutsideOfPackage(ROOT + ".migration")
                .should()
                .dependOnClassesThat(resideInAnyPackage("org.rocksdb.."))
                .check(CLASSES);
    }

    @Test
    void coreDoesNoInputOrOutput() {
        noClasses()
                .that()
                .resideInAnyPackage(CORE_PACKAGES)
                .should()
                .dependOnClassesThat(resideInAnyPackage(
                                "java.net..", "java.nio.file..", "java.nio.channels..", "io.netty..", "org.rocksdb..")
                        .or(nameMatching("java\\.io\\.(File|RandomAccessFile|PrintStream|Console).*")))
                .check(CLASSES);
    }

    @Test
    void coreStartsNoThreads() {
        noClasses()
                .that()
                .resideInAnyPackage(CORE_PACKAGES)
                .should()
                .dependOnClassesThat(belongToAnyOf(Thread.class, java.util.Timer.class)
                        .or(nameMatching("java\\.util\\.concurrent\\.\\w*(Executor|ForkJoin|Future)\\w*")))
                .check(CLASSES);
    }

    @Test
    void coreReadsNoClockAndNoUnseededRandomSource() {
        noClasses()
                .that()
                .resideInAnyPackage(CORE_PACKAGES)
                .should()
                .callCodeUnitWhere(describe(
                        "the result differs between runs",
                        (JavaCall<?> call) -> NONDETERMINISTIC_CALL
                                .matcher(call.getTarget().getFullName())
                                .matches()))
                .orShould()
                .dependOnClassesThat(nameMatching(".*\\.(Clock|InstantSource|ThreadLocalRandom|SecureRandom)"))
                .check(CLASSES);
    }

    private static String[] getPackages(String modules) {
        return Stream.of(modules.split(" "))
                .map(module -> ROOT + "." + module + "..")
                .toArray(String[]::new);
    }
}
