package dev.pmesh.cli.trino;

import com.google.common.base.CharMatcher;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.TrinoNodes;
import dev.pmesh.cluster.TrinoPlan;
import java.io.IOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.UUID;

/** Looks for ways to a local cluster's lake that lead past Trino's plug-in. */
public final class LakeDoctor {
  private static final int PATIENCE_MILLIS = 20_000;

  private LakeDoctor() {}

  public static List<String> problems(ClusterFolder folder, TrinoPlan plan) {
    List<String> problems = new ArrayList<>();
    try {
      requirePrivate(TrinoNodes.dir(folder), "the keys to the lake", problems);
      if (plan.lake().isEmpty()) {
        requirePrivate(TrinoNodes.lakeDir(folder), "the lake's files", problems);
      } else {
        examineBucket(URI.create(plan.lake()), TrinoNodes.storage(folder), problems);
      }
      for (int port : plan.ports()) {
        examineOwnPort(port, problems);
      }
    } catch (IOException e) {
      problems.add("cannot be examined: " + e);
    }
    return problems;
  }

  private static void requirePrivate(Path dir, String what, List<String> problems)
      throws IOException {
    if (!PosixFilePermissions.toString(Files.getPosixFilePermissions(dir)).endsWith("------")) {
      problems.add("other users can reach " + what + ": run chmod 700 " + dir);
    }
  }

  private static void examineBucket(URI lake, Properties storage, List<String> problems)
      throws IOException {
    String key = storage.getProperty("s3.aws-access-key");
    if (key != null && key.equals(System.getenv("AWS_ACCESS_KEY_ID"))) {
      problems.add(
          "the engine's key is also in AWS_ACCESS_KEY_ID here, where any program gets it: give Trino a key of its own");
    }
    String endpoint =
        storage.getProperty(
            "s3.endpoint", "https://s3." + storage.getProperty("s3.region") + ".amazonaws.com");
    String bucket = CharMatcher.is('/').trimTrailingFrom(endpoint) + "/" + lake.getAuthority();
    String folder = CharMatcher.is('/').trimLeadingFrom(lake.getRawPath() + "/");
    if (!isDenied(bucket + "?list-type=2&max-keys=1&prefix=" + folder)) {
      problems.add("anybody can list " + lake + " with no key");
    }
    // One who may read is told that there is no such file.
    if (!isDenied(bucket + "/" + folder + "tables/" + UUID.randomUUID())) {
      problems.add("anybody can read " + lake + " with no key");
    }
  }

  private static void examineOwnPort(int port, List<String> problems) throws IOException {
    try {
      if (!isDenied("http://127.0.0.1:" + port + "/metrics")) {
        problems.add("Trino's own port " + port + " answers strangers: run 'pmesh trino up'");
      }
    } catch (ConnectException stopped) {
      // Then it is no way in.
    }
  }

  private static boolean isDenied(String url) throws IOException {
    HttpURLConnection call = (HttpURLConnection) URI.create(url).toURL().openConnection();
    try {
      call.setConnectTimeout(PATIENCE_MILLIS);
      call.setReadTimeout(PATIENCE_MILLIS);
      call.setInstanceFollowRedirects(false);
      call.setRequestProperty("X-Trino-User", "doctor");
      int status = call.getResponseCode();
      if (status >= HttpURLConnection.HTTP_INTERNAL_ERROR || status / 100 == 3) {
        throw new IOException(url + " answers " + status);
      }
      return status == HttpURLConnection.HTTP_FORBIDDEN
          || status == HttpURLConnection.HTTP_UNAUTHORIZED;
    } finally {
      call.disconnect();
    }
  }
}
