package dev.pmesh.tidewell.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.pmesh.tidewell.plan.Plan;
import dev.pmesh.tidewell.plan.RunOptions;
import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.WorkloadException;
import dev.pmesh.tidewell.workload.WorkloadFile;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The {@link NeededRows} of all shards, found once before a large run. It is a ZIP file with a
 * Roaring bitmap for each table, so that a shard reads only its own tables.
 */
public final class RowsFile {
  private static final String FORMAT = "pmesh rows 1 ";

  private RowsFile() {}

  /** Replays the whole schedule on all cores, and returns the number of rows. */
  public static long write(Path file, Path workloadFile, Workload workload, Plan plan)
      throws IOException {
    Map<NeededRows.Part, RoaringBitmap> all = NeededRows.ofAll(workload, plan);
    try (var zip = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
      zip.setComment(FORMAT + fingerprint(workloadFile, plan));
      zip.setLevel(Deflater.BEST_SPEED);
      for (var part : all.entrySet()) {
        RoaringBitmap members = part.getValue();
        members.runOptimize();
        ByteBuffer bytes = ByteBuffer.allocate(members.serializedSizeInBytes());
        members.serialize(bytes);
        zip.putNextEntry(new ZipEntry(entry(part.getKey())));
        zip.write(bytes.array());
      }
    }
    return all.values().stream().mapToLong(RoaringBitmap::getLongCardinality).sum();
  }

  /** Refuses a file that was made for another run, whose rows would be missed. */
  public static void check(Path file, Path workloadFile, Plan plan) {
    try (var zip = new ZipFile(file.toFile())) {
      if (!(FORMAT + fingerprint(workloadFile, plan)).equals(zip.getComment())) {
        throw new WorkloadException(
            file
                + " is not for this run. Give bench-rows the same workload, topology, rate, scale, seconds and warm-up.");
      }
    } catch (IOException e) {
      throw new WorkloadException("cannot read rows from " + file + ": " + e);
    }
  }

  /** As {@link NeededRows#of}. */
  static Map<String, RoaringBitmap> read(Path file, Workload workload, Plan plan, int shard)
      throws IOException {
    Map<String, RoaringBitmap> rows = new HashMap<>();
    try (var zip = new ZipFile(file.toFile())) {
      for (String table : workload.tables().keySet()) {
        if (plan.shardsOf(table).contains(shard)) {
          RoaringBitmap own = new RoaringBitmap();
          for (int member : bitmap(zip, new NeededRows.Part(table, NeededRows.ALL))) {
            if (plan.shardOf(table, member) == shard) {
              own.add(member);
            }
          }
          rows.put(table, own);
        }
      }
      for (Workload.Table table : workload.warehouse().tables()) {
        rows.put(table.name(), bitmap(zip, new NeededRows.Part(table.name(), shard)));
      }
    }
    rows.values().removeIf(RoaringBitmap::isEmpty);
    return rows;
  }

  private static RoaringBitmap bitmap(ZipFile zip, NeededRows.Part part) throws IOException {
    RoaringBitmap members = new RoaringBitmap();
    ZipEntry entry = zip.getEntry(entry(part));
    if (entry != null) {
      members.deserialize(ByteBuffer.wrap(zip.getInputStream(entry).readAllBytes()));
    }
    return members;
  }

  private static String entry(NeededRows.Part part) {
    return (part.shard() == NeededRows.ALL ? "all" : part.shard()) + "/" + part.table();
  }

  /** All that the schedule follows from. The sides of a run share it. */
  private static String fingerprint(Path workloadFile, Plan plan) {
    RunOptions options = plan.options();
    List<Object> run =
        List.of(
            WorkloadFile.whole(workloadFile),
            options.rate(),
            options.warmup(),
            options.shaping().scale(),
            options.shaping().seconds(),
            plan.generatorHosts().size(),
            plan.warehouseShards());
    return Hashing.sha256().hashString(run.toString(), UTF_8).toString();
  }
}
