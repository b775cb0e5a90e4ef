package dev.pmesh.trino.door;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.trino.spi.ErrorCode;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One page of Trino's protocol, as a client may see it. Its statistics, such as the bytes that were
 * read, tell of columns and rows that the query may not have, and so are left out.
 */
final class Reply {
  static final ObjectMapper JSON = new ObjectMapper();

  private static final Set<String> KEPT =
      Set.of("id", "columns", "error", "warnings", "updateType", "updateCount");
  private static final Set<String> KEPT_STATISTICS =
      Set.of("state", "queued", "scheduled", "queuedTimeMillis", "elapsedTimeMillis");

  private final ObjectNode fields = JSON.createObjectNode();
  private ByteBuffer rows = ByteBuffer.allocate(0);
  private @Nullable String next;

  private Reply() {}

  /** Reads all but the rows, whose bytes pass as they are. */
  static Reply parse(byte[] page) throws IOException {
    Reply reply = new Reply();
    try (JsonParser in = JSON.createParser(page)) {
      in.nextToken();
      for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
        in.nextToken();
        if (KEPT.contains(name)) {
          reply.fields.set(name, JSON.readTree(in));
        } else if (name.equals("stats")) {
          reply.fields.set(name, JSON.<ObjectNode>readTree(in).retain(KEPT_STATISTICS));
        } else if (name.equals("nextUri")) {
          reply.next = URI.create(in.getText()).getRawPath();
        } else {
          int start = (int) in.currentTokenLocation().getByteOffset();
          in.skipChildren();
          if (name.equals("data") && in.currentToken() == JsonToken.END_ARRAY) {
            reply.rows =
                ByteBuffer.wrap(page, start, (int) in.currentLocation().getByteOffset() - start);
          }
        }
      }
    }
    return reply;
  }

  static Reply failure(String id, TrinoException cause) {
    Reply reply = new Reply();
    ErrorCode code = cause.getErrorCode();
    reply.fields.put("id", id).putObject("stats").put("state", "FAILED");
    reply
        .fields
        .putObject("error")
        .put("message", cause.getMessage())
        .put("errorCode", code.getCode())
        .put("errorName", code.getName())
        .put("errorType", code.getType().name())
        .put(
            "sqlState",
            code.equals(StandardErrorCode.PERMISSION_DENIED.toErrorCode())
                ? "42501"
                : code.equals(StandardErrorCode.QUERY_REJECTED.toErrorCode()) ? "53000" : "42000")
        .set(
            "failureInfo",
            JSON.createObjectNode()
                .put("type", TrinoException.class.getName())
                .put("message", cause.getMessage())
                .<ObjectNode>set("suppressed", JSON.createArrayNode())
                .set("stack", JSON.createArrayNode()));
    return reply;
  }

  String id() {
    return fields.path("id").asText();
  }

  /** The path of the next page on Trino's own port. No client may learn it. */
  @Nullable String next() {
    return next;
  }

  boolean failed() {
    return fields.has("error");
  }

  /** Whether it says more than that the query goes on. */
  boolean tells() {
    return next == null || rows.hasRemaining() || failed() || fields.has("updateCount");
  }

  void warn(String text) {
    ObjectNode warning = fields.withArrayProperty("warnings").addObject().put("message", text);
    warning.putObject("warningCode").put("code", 0).put("name", "ROWS_LEFT_OUT");
  }

  byte[] encode(String info, @Nullable String nextUri) throws IOException {
    ObjectNode shown = fields.deepCopy().put("infoUri", info);
    if (nextUri != null) {
      shown.put("nextUri", nextUri);
    }
    if (!tells()) {
      // When a result ends, and whether it has rows, is a part of it.
      shown.putObject("stats").put("state", "RUNNING").put("scheduled", true);
    }
    byte[] head = JSON.writeValueAsBytes(shown);
    if (!rows.hasRemaining()) {
      return head;
    }
    byte[] key = ",\"data\":".getBytes(UTF_8);
    return ByteBuffer.allocate(head.length + key.length + rows.remaining())
        .put(head, 0, head.length - 1)
        .put(key)
        .put(rows.duplicate())
        .put((byte) '}')
        .array();
  }
}
