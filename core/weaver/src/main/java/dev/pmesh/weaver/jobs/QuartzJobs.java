package dev.pmesh.weaver.jobs;

import static net.bytebuddy.matcher.ElementMatchers.nameMatches;
import static net.bytebuddy.matcher.ElementMatchers.nameStartsWith;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;

import com.google.auto.service.AutoService;
import com.google.common.primitives.Primitives;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Custody.Tenure;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.authors.Profile;
import dev.pmesh.weaver.heap.DirectCall;
import dev.pmesh.weaver.heap.Stamped;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.runtime.OpensScope;
import dev.pmesh.weaver.runtime.Reflected;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.io.Serializable;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * Gives zones to Quartz's jobs, and to its own use of a database. Quartz copies a job's data many
 * times, so each job runs with the label of all jobs' data.
 */
@AutoService(Weaving.class)
public final class QuartzJobs implements Weaving {
  private static final Mark DATA = new Mark(Label.PUBLIC, null);
  private static final String MAP = "org.quartz.utils.DirtyFlagMap";
  private static final String ORIGIN = "Quartz's jobs";
  private static final Pattern PASSES_ON =
      Pattern.compile("^java\\.|^org\\.quartz\\.(utils\\.|JobDataMap)");
  private static final String ROUTE = "scheduled";
  private static final Set<String> IMMUTABLE = Set.of("java.math", "java.time");

  /** Also covers the names and times of jobs, whoever scheduled them. */
  private static final Mark STORED = new Mark(Label.PUBLIC, null);

  @Override
  public void declare(Weaver weaver) {
    weaver.advise(MAP, namedOneOf("put", "putAll"), Put.class);
    weaver.advise(MAP + "$DirtyFlagMapEntry", named("setValue"), Replace.class);
    weaver.advise(
        MAP, nameMatches("get.*|contains.*|remove|(entry|key)Set|values|clone"), Read.class);
    weaver.advise("org.quartz.core.JobRunShell", named("run"), Run.class);
    String scheduler = "org.quartz.core.QuartzScheduler";
    weaver.advise(
        scheduler, nameMatches("(add|trigger|(re)?schedule)(Jobs?|Calendar)"), Schedule.class);
    weaver.advise(
        scheduler,
        nameMatches(
            "get((Job|Trigger)(Keys|GroupNames)|JobDetail|Trigger(sOfJob)?|Calendar(Names)?|CurrentlyExecutingJobs)"),
        LookUp.class);
    weaver.advise(scheduler, nameStartsWith("notifyJobStore"), Finish.class);
    String store = "org.quartz.impl.jdbcjobstore.JobStore";
    weaver.advise(
        store + "Support",
        namedOneOf("executeInNonManagedTXLock", "doRecoverMisfires", "doCheckin"),
        UseDatabase.class);
    weaver.advise(store + "CMT", named("executeInLock"), UseDatabase.class);
  }

  private static Label all() {
    return DATA.settle().join(STORED.settle());
  }

  static final class Put {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.AllArguments Object[] arguments) {
      Label label = Mark.labelToGive();
      Object value = arguments[arguments.length - 1];
      if (!DATA.settle().covers(label)
          && (value == null || Profile.isBare(value))
          && DirectCall.isOf("org.quartz.")) {
        DATA.join(label);
      }
    }
  }

  static final class Replace {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.Argument(0) @Nullable Object value) {
      if (Profile.isBare(value)) {
        DATA.join(Mark.labelToGive());
      }
    }
  }

  static final class Read {
    /** The inner map has stamps if code has written to it by {@code getWrappedMap}. */
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.FieldValue("map") Map<?, ?> inner) {
      DATA.join(Stamped.labelOf(inner));
      raiseOutsider(DATA.settle());
    }
  }

  static final class LookUp {
    @Advice.OnMethodExit(inline = false)
    static void exit() {
      gain(all());
    }
  }

  /** What Quartz reads for itself stays among its jobs. */
  private static void raiseOutsider(Label label) {
    if (!Custody.covers(label)
        && !Callers.walk(
            frames ->
                frames
                    .map(StackWalker.StackFrame::getClassName)
                    .filter(PASSES_ON.asPredicate().negate())
                    .limit(1)
                    .allMatch(caller -> caller.startsWith("org.quartz.")))) {
      gain(label);
    }
  }

  private static void gain(Label label) {
    if (!Custody.covers(label)) {
      Custody.gainOrKeep(label, ORIGIN);
    }
  }

  static final class Run extends Job.Around {
    @Advice.OnMethodEnter(inline = false)
    static Object enter() {
      return Job.begin(Custody.of(DATA.settle()), ROUTE, all());
    }
  }

  static final class Schedule {
    @Advice.OnMethodEnter(inline = false)
    static void enter() {
      STORED.join(Mark.labelToGive());
    }
  }

  /**
   * What a job has read labels Quartz's rows, and so all later jobs, only if its data could have
   * taken it in with no put.
   */
  static final class Finish extends OpensScope {
    @Advice.OnMethodEnter(inline = false)
    static Object enter(@Advice.Argument(0) Object trigger, @Advice.Argument(1) Object job) {
      if (hasAlterableData(job) || hasAlterableData(trigger)) {
        DATA.join(Mark.labelToGive());
      }
      return Custody.of(all()).resume(Tenure.TASK);
    }

    private static boolean hasAlterableData(Object holder) {
      Map<?, ?> data = (Map<?, ?>) Reflected.call(holder, "getJobDataMap");
      return data.values().stream().anyMatch(Finish::isAlterable);
    }

    /** What cannot be stored, such as a bean, is a shared object like any other. */
    private static boolean isAlterable(@Nullable Object value) {
      return value instanceof Serializable
          && Profile.isBare(value)
          && !(value instanceof String || value instanceof Enum<?> || value instanceof UUID)
          && !Primitives.isWrapperType(value.getClass())
          && (value.getClass().isArray() || !IMMUTABLE.contains(value.getClass().getPackageName()));
    }
  }

  static final class UseDatabase {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter() {
      return Job.enter(ROUTE, all());
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter @Nullable Object entered) {
      if (entered instanceof Scope scope) {
        Label read = scope.zone().label();
        DATA.join(read);
        scope.close();
        Custody.gainOrKeep(read, "Quartz's tables");
      }
    }
  }
}
