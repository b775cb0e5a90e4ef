package dev.pmesh.control.raft;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where the roots depart from Ratis's defaults. */
final class RaftSettings {
  private RaftSettings() {}

  static RaftProperties of(Path store) {
    RaftProperties settings = new RaftProperties();
    RaftConfigKeys.Rpc.setType(settings, new RaftTransport.Type());
    RaftServerConfigKeys.setStorageDir(settings, List.of(store.toFile()));

    // Leases do not depend on the leader, so elections can afford to be calm on a busy machine.
    Rpc.setTimeoutMin(settings, millis(500));
    Rpc.setTimeoutMax(settings, millis(1_000));
    Rpc.setFirstElectionTimeoutMin(settings, millis(100));
    Rpc.setFirstElectionTimeoutMax(settings, millis(400));
    Rpc.setSleepTime(settings, millis(100));
    LeaderElection.setLeaderStepDownWaitTime(settings, millis(500));
    // A newcomer that falls silent keeps its successor out for this long. A slow one asks again.
    RaftServerConfigKeys.setStagingTimeout(settings, millis(1_500));

    Log.Appender.setBufferByteLimit(settings, Replica.MAX_ENTRY);
    Log.Appender.setSnapshotChunkSizeMax(settings, SizeInBytes.valueOf("4MB"));
    Log.setWriteBufferSize(settings, SizeInBytes.valueOf(Replica.MAX_ENTRY.getSize() + 8));
    // These entries would follow every commit. Heartbeats tell the followers of those.
    Log.setLogMetadataEnabled(settings, false);

    // The log is purged by whole segments, and a root that is down must not keep it growing.
    Log.setSegmentSizeMax(settings, SizeInBytes.valueOf("1MB"));
    Log.setPreallocatedSize(settings, SizeInBytes.valueOf("1MB"));
    Log.setPurgeUptoSnapshotIndex(settings, true);
    Log.setSegmentCacheSizeMax(settings, SizeInBytes.valueOf("16MB"));
    Log.setPurgeGap(settings, 1);
    // Snapshots decides when one is due.
    Snapshot.setAutoTriggerEnabled(settings, false);
    Snapshot.setRetentionFileNum(settings, 2);
    Snapshot.setTriggerWhenStopEnabled(settings, false);
    return settings;
  }

  private static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
