package com.nivaro.velocity.cli;

import picocli.CommandLine.Command;

/** {@code velocity connect}. */
@Command(name = "connect", description = "Feed a stream from another system.", subcommands = ConnectKafkaCommand.class)
final class ConnectCommand {}
