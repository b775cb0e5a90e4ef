package dev.pmesh.weaver.caches;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Custody.Tenure;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Profile;
import dev.pmesh.weaver.heap.DirectCall;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.runtime.OpensScope;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import net.bytebuddy.asm.Advice;

/** Quartz copies a job's data many times, so each job runs with the label of all jobs' data. */
@AutoService(Weaving.class)
public final class QuartzJobs implements Weaving {
  private static final Mark DATA = new Mark(Label.PUBLIC, null);

  @Override
  public void declare(Weaver weaver) {
    weaver.advise("org.quartz.utils.DirtyFlagMap", namedOneOf("put", "putAll"), Put.class);
    weaver.advise("org.quartz.core.JobRunShell", named("run"), Run.class);
  }

  static final class Put {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.AllArguments Object[] arguments) {
      Label label = Custody.ofResults();
      if (!DATA.settle().covers(label)
          && Profile.isBare(arguments[arguments.length - 1])
          && DirectCall.isOf("org.quartz.")) {
        DATA.join(label);
      }
    }
  }

  static final class Run extends OpensScope {
    @Advice.OnMethodEnter(inline = false)
    static Object enter() {
      return Custody.of(DATA.settle()).resume(Tenure.TASK);
    }
  }
}
