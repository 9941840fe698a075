package com.nivaro.velocity.cli;

import com.nivaro.velocity.cli.admin.BackupCommand;
import com.nivaro.velocity.cli.admin.CheckpointCommand;
import com.nivaro.velocity.cli.admin.CredentialCommand;
import com.nivaro.velocity.cli.admin.NodeCommand;
import com.nivaro.velocity.cli.admin.RebalanceCommand;
import com.nivaro.velocity.cli.admin.RestoreCommand;
import com.nivaro.velocity.cli.admin.SchemaCommand;
import com.nivaro.velocity.cli.admin.StatusCommand;
import com.nivaro.velocity.cli.admin.UpgradeCommand;
import com.nivaro.velocity.cli.data.AppendCommand;
import com.nivaro.velocity.cli.data.ConnectCommand;
import com.nivaro.velocity.cli.data.DecideCommand;
import com.nivaro.velocity.cli.data.EraseCommand;
import com.nivaro.velocity.cli.data.ExportCommand;
import com.nivaro.velocity.cli.data.GetCommand;
import com.nivaro.velocity.cli.data.ImportCommand;
import com.nivaro.velocity.cli.data.ListCommand;
import com.nivaro.velocity.cli.data.OutcomesCommand;
import com.nivaro.velocity.cli.data.ReplayCommand;
import com.nivaro.velocity.cli.testing.BenchmarkCommand;
import com.nivaro.velocity.cli.testing.ClusterCommand;
import com.nivaro.velocity.cli.testing.DemoCommand;
import com.nivaro.velocity.cli.testing.FaultTestCommand;
import com.nivaro.velocity.cli.testing.LoadCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/velocity}. */
@Command(
        name = "velocity",
        description = "Exact per-key window aggregates and check-then-act decisions, replicated over three zones.",
        version = CommandLines.VERSION,
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        sortOptions = false,
        usageHelpWidth = 110,
        subcommands = {
            DemoCommand.class,
            ClusterCommand.class,
            ServerCommand.class,
            AppendCommand.class,
            GetCommand.class,
            ListCommand.class,
            EraseCommand.class,
            DecideCommand.class,
            OutcomesCommand.class,
            ImportCommand.class,
            ExportCommand.class,
            ReplayCommand.class,
            ConnectCommand.class,
            StatusCommand.class,
            SchemaCommand.class,
            CheckpointCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            NodeCommand.class,
            RebalanceCommand.class,
            UpgradeCommand.class,
            CredentialCommand.class,
            LoadCommand.class,
            BenchmarkCommand.class,
            FaultTestCommand.class,
            HelpCommand.class,
        })
public final class VelocityCommand {
    private VelocityCommand() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    static CommandLine createCommandLine() {
        return CommandLines.createCommandLine(new VelocityCommand());
    }
}
