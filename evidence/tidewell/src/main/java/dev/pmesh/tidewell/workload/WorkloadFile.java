package dev.pmesh.tidewell.workload;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Opens workload files. */
public final class WorkloadFile {
  private static final long MAX_BYTES = 64 << 20;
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
    try {
      if (Files.size(file) > MAX_BYTES) {
        throw new WorkloadException("is larger than " + (MAX_BYTES >> 20) + " MB");
      }
      return new WorkloadReader(new Field(JSON.readTree(file.toFile()), ""), shaping).read();
    } catch (JsonProcessingException e) {
      JsonLocation at = e.getLocation();
      String line = at == null ? "" : ":" + at.getLineNr();
      throw new WorkloadException(file + line + ": not valid JSON: " + e.getOriginalMessage());
    } catch (NoSuchFileException e) {
      throw new WorkloadException(file + ": no such file");
    } catch (IOException | WorkloadException e) {
      throw new WorkloadException(file + ": " + e.getMessage());
    }
  }
}
