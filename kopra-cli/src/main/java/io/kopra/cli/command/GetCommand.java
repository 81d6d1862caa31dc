package io.kopra.cli.command;

import com.google.gson.JsonObject;
import io.kopra.api.Key;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.client.AsyncKopraClient;
import io.kopra.client.ValueResult;
import java.util.HexFormat;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Read one row.")
public final class GetCommand implements KopraCommand {
    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Mixin
    ReadOptions read = new ReadOptions();

    @Mixin
    KeyEncoding encoding = new KeyEncoding();

    @Parameters(index = "0", paramLabel = "GROUP")
    String groupId = "";

    @Parameters(index = "1", paramLabel = "KEY")
    String key = "";

    @Override
    public CommandResult runCommand(Terminal terminal) throws Exception {
        Key rowKey = Key.fromBytes(encoding.parseKey(key));
        try (AsyncKopraClient client = connection.openClient()) {
            ValueResult result = client.getValue(groupId, rowKey, read.getMode(), connection.getTimeout())
                    .get();
            JsonObject json = new JsonObject();
            HistoryIdOption.addPosition(json, result.position(), result.historyId());
            json.addProperty("reset_token", HexFormat.of().toHexDigits(result.resetToken()));
            encoding.addField(json, "value", result.value());
            if (result.value() == null) {
                terminal.printProgress("No such row at position " + result.position());
                return CommandResult.createSuccess(json, "");
            }
            return CommandResult.createSuccess(json, encoding.formatBytes(result.value()));
        }
    }
}
