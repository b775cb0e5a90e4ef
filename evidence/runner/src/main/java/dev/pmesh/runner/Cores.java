package dev.pmesh.runner;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The cores that this process may use, and how busy they are. */
final class Cores {
  private record Ticks(long all, long idle) {}

  private final List<Integer> ids;
  private final Map<String, Ticks> last = new HashMap<>();

  Cores() throws IOException {
    String mask =
        Files.readString(Path.of("/proc/self/status"))
            .replaceAll("(?s).*Cpus_allowed:\\s*(\\S+).*", "$1");
    BigInteger allowed = new BigInteger(mask.replace(",", ""), 16);
    ids = IntStream.range(0, allowed.bitLength()).filter(allowed::testBit).boxed().toList();
  }

  /** The start of a command that keeps to so many of them. */
  List<String> pin(int count) {
    return List.of("taskset", "-c", listed(ids.stream().limit(count)));
  }

  /** The start of a command that keeps off so many, and gives way to any other on the rest. */
  List<String> idleBeyond(int count) {
    return List.of("taskset", "-c", listed(ids.stream().skip(count)), "chrt", "--idle", "0");
  }

  private static String listed(Stream<Integer> some) {
    return some.map(String::valueOf).collect(joining(","));
  }

  /** The share of so many of them that was in use since the last call. */
  double busy(int count) throws IOException {
    List<String> wanted = ids.stream().limit(count).map(id -> "cpu" + id).toList();
    double all = 0;
    double idle = 0;
    for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
      String[] fields = line.split(" ", -1);
      if (fields[0].matches("cpu\\d+")) {
        long[] spent = Arrays.stream(fields, 1, 9).mapToLong(Long::parseLong).toArray();
        Ticks now = new Ticks(Arrays.stream(spent).sum(), spent[3] + spent[4]);
        Ticks before = last.put(fields[0], now);
        if (before != null && wanted.contains(fields[0])) {
          all += now.all - before.all;
          idle += now.idle - before.idle;
        }
      }
    }
    return all == 0 ? 0 : 1 - idle / all;
  }
}
