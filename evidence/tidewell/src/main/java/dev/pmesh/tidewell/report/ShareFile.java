package dev.pmesh.tidewell.report;

import com.fasterxml.jackson.databind.JsonNode;
import dev.pmesh.tidewell.plan.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** A machine's share on disk: JSON, compressed with gzip. */
public final class ShareFile {
  private ShareFile() {}

  public static void write(Path file, Object share) throws IOException {
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
      Json.MAPPER.writeValue(out, share);
    }
  }

  /** Reads shares, which must be of one run and of different machines. */
  public static List<Share> readAll(List<Path> files) throws IOException {
    List<Share> shares = new ArrayList<>();
    for (Path file : files) {
      shares.add(read(file, Share.class));
    }
    requireOneRun(files, shares);
    return shares;
  }

  /** Refuses the shares from these files unless they are of one run and of different machines. */
  public static void requireOneRun(List<Path> files, List<Share> shares) throws IOException {
    Set<Integer> hosts = new HashSet<>();
    for (int i = 0; i < shares.size(); i++) {
      Share share = shares.get(i);
      if (!share.outline().equals(shares.get(0).outline())
          || share.start() != shares.get(0).start()) {
        throw new IOException(files.get(i) + " is of another run than " + files.get(0));
      }
      if (!hosts.add(share.host())) {
        throw new IOException(files.get(i) + " is a second share of machine " + share.host());
      }
    }
  }

  public static <T> T read(Path file, Class<T> kind) throws IOException {
    JsonNode json = tree(file);
    try {
      return Json.MAPPER.treeToValue(json, kind);
    } catch (IOException e) {
      throw unreadable(file, e);
    }
  }

  /** A file's JSON, if it is in this release's format. */
  public static JsonNode tree(Path file) throws IOException {
    try (InputStream raw = Files.newInputStream(file);
        InputStream in = new GZIPInputStream(raw)) {
      JsonNode json = Json.MAPPER.readTree(in);
      if (json.path("format").asInt() != Share.FORMAT) {
        throw new IOException("this release reads format " + Share.FORMAT);
      }
      return json;
    } catch (IOException e) {
      throw unreadable(file, e);
    }
  }

  private static IOException unreadable(Path file, IOException cause) {
    return new IOException("cannot read a share from " + file + ": " + cause, cause);
  }
}
