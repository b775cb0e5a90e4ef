package dev.pmesh.stores.kafka.commit;

import static com.google.common.base.Preconditions.checkState;
import static dev.pmesh.stores.kafka.KafkaClasses.hook;
import static net.bytebuddy.matcher.ElementMatchers.isConstructor;
import static net.bytebuddy.matcher.ElementMatchers.isStatic;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import dev.pmesh.stores.kafka.KafkaClasses;
import dev.pmesh.stores.kafka.Loading;
import dev.pmesh.stores.kafka.RetentionClock;
import java.io.IOException;
import java.util.Map;
import kafka.coordinator.transaction.TransactionMarkerChannelManager;
import kafka.server.BlockingSend;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.asm.AsmVisitorWrapper;
import net.bytebuddy.asm.MemberSubstitution;
import net.bytebuddy.description.method.MethodDescription;
import net.bytebuddy.description.modifier.Visibility;
import net.bytebuddy.description.type.TypeDescription;
import net.bytebuddy.implementation.FieldAccessor;
import net.bytebuddy.matcher.ElementMatcher;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.utils.internals.AppInfoParser;
import org.apache.kafka.storage.internals.log.LocalLog;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.LogSegments;
import org.jspecify.annotations.Nullable;

/**
 * Defines three of Kafka's classes with calls to the journal in them, before Kafka loads its own.
 * Kafka acknowledges and shows a record once the leader's high watermark has passed it, which takes
 * a fetch beyond it from each follower in sync. So those two steps wait for the journal.
 */
final class KafkaHooks {
  /**
   * Its patch releases are taken if each hook finds its place. To move to another line, check in
   * its source that {@code LocalLog} has no new way to write, cut or move the active segment, that
   * a leader has no new way to raise its high watermark, and that {@link EpochFiles}, {@code
   * Loading}, {@code MarkerHook} and {@code Withdrawal} still fit.
   */
  private static final String KAFKA = "4.4.";

  private static final String LOGS = "org.apache.kafka.storage.internals.log.";
  private static final String TAIL = "tail";
  private static final String ROUNDS = "rounds";
  private static boolean installed;

  private KafkaHooks() {}

  static synchronized void install() {
    if (!installed) {
      requireKnown(AppInfoParser.getVersion());
      defineAll(new KafkaClasses());
      SampledHistograms.install();
      installed = true;
    }
  }

  static void requireKnown(String version) {
    checkState(
        version.startsWith(KAFKA),
        "this broker keeps records durable only with Kafka %sx, not %s: use the jars of the release",
        KAFKA,
        version);
  }

  private static void defineAll(KafkaClasses kafka) {
    Loading.define(kafka);
    EpochFiles.define(kafka);
    Waits.install(kafka);
    kafka.define(
        LogSegments.class,
        kafka
            .edit(LOGS + "LocalLog")
            .defineField(TAIL, LogTail.class, Visibility.PRIVATE)
            .implement(LogTail.Owner.class)
            .intercept(FieldAccessor.ofField(TAIL))
            .visit(hook(Open.class, isConstructor()))
            .visit(hook(Append.class, named("append")))
            .visit(hook(Change.class, named("roll")))
            .visit(hook(Change.class, named("truncateTo")))
            .visit(hook(Change.class, named("truncateFullyAndStartAt")))
            .visit(hook(Change.class, named("renameDir"))));
    kafka.define(
        LogSegments.class,
        kafka
            .edit(LOGS + "UnifiedLog")
            .visit(byRetentionClock(named("deleteRetentionMsBreachedSegments")))
            .visit(byRetentionClock(named("rebuildProducerState").and(isStatic())))
            .visit(hook(ExpireProducers.class, named("removeExpiredProducers")))
            .visit(hook(EpochFiles.Flush.class, named("flush").and(takesArguments(2))))
            .visit(hook(RaiseHighWatermark.class, named("maybeIncrementHighWatermark"))));
    kafka.define(
        TransactionMarkerChannelManager.class,
        kafka
            .edit("kafka.coordinator.transaction.TransactionStateManager")
            .visit(byRetentionClock(named("$anonfun$removeExpiredTransactionalIds$1"))));
    kafka.define(
        BlockingSend.class,
        kafka
            .edit("kafka.server.RemoteLeaderEndPoint")
            .defineField(ROUNDS, Rounds.class, Visibility.PRIVATE)
            .visit(hook(Follow.class, isConstructor()))
            .visit(hook(Fetch.class, named("fetch"))));
  }

  /** Has a method expire things by the {@link RetentionClock}, where it read the wall clock. */
  private static AsmVisitorWrapper byRetentionClock(ElementMatcher<MethodDescription> method) {
    return KafkaClasses.atOnePlace(
        method,
        MemberSubstitution.relaxed()
            .method(named("milliseconds"))
            .replaceWith(
                TypeDescription.ForLoadedType.of(RetentionClock.class)
                    .getDeclaredMethods()
                    .filter(named("read"))
                    .getOnly())
            .failIfNoMatch(true)
            .on(method));
  }

  /** A producer whose id has expired has its retry stored a second time. */
  @SuppressWarnings("UnusedVariable") // Byte Buddy turns the assignment into one to the argument.
  private static final class ExpireProducers {
    @Advice.OnMethodEnter
    static void enter(
        @Advice.FieldValue("localLog") LocalLog log,
        @Advice.Argument(value = 0, readOnly = false) long millis) {
      millis = RetentionClock.read(log.time());
    }
  }

  @SuppressWarnings("UnusedVariable") // Byte Buddy turns the assignment into one to the field.
  private static final class Open {
    @Advice.OnMethodExit
    static void exit(
        @Advice.FieldValue("topicPartition") TopicPartition partition,
        @Advice.FieldValue("segments") LogSegments segments,
        @Advice.FieldValue(value = TAIL, readOnly = false) @Nullable LogTail tail)
        throws IOException {
      tail = GroupCommit.tailOf(partition, segments);
    }
  }

  private static final class Append {
    @Advice.OnMethodEnter
    static long enter(
        @Advice.FieldValue(TAIL) @Nullable LogTail tail,
        @Advice.FieldValue("nextOffsetMetadata") LogOffsetMetadata end)
        throws IOException {
      if (tail != null) {
        tail.beforeAppend();
      }
      return end.messageOffset;
    }

    @Advice.OnMethodExit
    static void exit(
        @Advice.FieldValue(TAIL) @Nullable LogTail tail,
        @Advice.Enter long firstOffset,
        @Advice.Argument(1) MemoryRecords records) {
      if (tail != null) {
        tail.afterAppend(firstOffset, records);
      }
    }
  }

  private static final class Change {
    @Advice.OnMethodEnter
    static void enter(@Advice.FieldValue(TAIL) @Nullable LogTail tail) throws IOException {
      if (tail != null) {
        tail.settle();
      }
    }
  }

  private static final class RaiseHighWatermark {
    @Advice.OnMethodEnter
    static void enter(
        @Advice.FieldValue("localLog") Object log,
        @Advice.FieldValue("lock") Object lock,
        @Advice.FieldValue("highWatermarkMetadata") LogOffsetMetadata from,
        @Advice.Argument(0) LogOffsetMetadata to) {
      LogTail tail = ((LogTail.Owner) log).tail();
      if (tail != null && to.messageOffset > from.messageOffset) {
        tail.awaitDurable(to.messageOffset, lock);
      }
    }
  }

  @SuppressWarnings("UnusedVariable") // As in Open.
  private static final class Follow {
    @Advice.OnMethodExit
    static void exit(@Advice.FieldValue(value = ROUNDS, readOnly = false) Rounds rounds) {
      rounds = GroupCommit.newRounds();
    }
  }

  private static final class Fetch {
    @Advice.OnMethodEnter
    static void enter(
        @Advice.Argument(0) FetchRequest.Builder fetch, @Advice.FieldValue(ROUNDS) Rounds rounds) {
      rounds.beforeFetch(fetch);
    }

    @Advice.OnMethodExit
    static void exit(
        @Advice.Return Map<TopicPartition, FetchResponseData.PartitionData> fetched,
        @Advice.FieldValue(ROUNDS) Rounds rounds) {
      rounds.afterFetch(fetched);
    }
  }
}
