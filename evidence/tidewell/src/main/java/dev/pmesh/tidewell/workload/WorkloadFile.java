package dev.pmesh.tidewell.workload;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;

/** Opens workload files. */
public final class WorkloadFile {
  private static final long MAX_BYTES = 64 << 20;
  private static final int MAX_BASES = 4;
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private WorkloadFile() {}

  /**
   * Reads, checks and scales a file.
   *
   * @throws WorkloadException naming the file, the place in it and the cause
   */
  public static Workload read(Path file, Shaping shaping) {
    JsonNode whole = whole(file);
    try {
      return new WorkloadReader(new Field(whole, ""), shaping).read();
    } catch (WorkloadException e) {
      throw new WorkloadException(file + ": " + e.getMessage());
    }
  }

  /** A file's JSON, on top of that of the {@code base} that it names. */
  public static ObjectNode whole(Path file) {
    return whole(file, 0);
  }

  private static ObjectNode whole(Path file, int depth) {
    try {
      if (Files.size(file) > MAX_BYTES) {
        throw new WorkloadException("is larger than " + (MAX_BYTES >> 20) + " MB");
      }
      if (!(JSON.readTree(file.toFile()) instanceof ObjectNode own)) {
        throw new WorkloadException("expected an object");
      }
      Field base = new Field(own, "").get("base");
      if (!base.present()) {
        return own;
      }
      if (depth == MAX_BASES) {
        throw base.error("over " + MAX_BASES + " files lie under each other");
      }
      ObjectNode under = whole(file.resolveSibling(base.text()), depth + 1);
      return patched(under, own.without("base"));
    } catch (JsonProcessingException e) {
      JsonLocation at = e.getLocation();
      String line = at == null ? "" : ":" + at.getLineNr();
      throw new WorkloadException(file + line + ": not valid JSON: " + e.getOriginalMessage());
    } catch (NoSuchFileException e) {
      throw new WorkloadException(file + ": no such file");
    } catch (IOException | WorkloadException | InvalidPathException e) {
      throw new WorkloadException(file + ": " + e.getMessage());
    }
  }

  /** As a JSON merge patch: objects merge, null removes, and all else replaces. */
  @CanIgnoreReturnValue
  private static ObjectNode patched(ObjectNode target, ObjectNode patch) {
    for (Map.Entry<String, JsonNode> entry : patch.properties()) {
      if (entry.getValue().isNull()) {
        target.remove(entry.getKey());
      } else if (entry.getValue() instanceof ObjectNode part
          && target.get(entry.getKey()) instanceof ObjectNode under) {
        patched(under, part);
      } else {
        target.set(entry.getKey(), entry.getValue());
      }
    }
    return target;
  }
}
