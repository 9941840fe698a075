package com.nivaro.velocity.cli.data;

import picocli.CommandLine.Command;

/** {@code velocity connect}. */
@Command(name = "connect", description = "Feed a stream from another system.", subcommands = ConnectKafkaCommand.class)
public final class ConnectCommand {}
