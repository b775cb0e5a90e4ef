package dev.pmesh.weaver.heap;

import static java.util.Objects.requireNonNull;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Treatment;
import dev.pmesh.weaver.marks.MarkTable;
import dev.pmesh.weaver.runtime.LoadedConstants;
import dev.pmesh.weaver.runtime.QuickCompiler;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.security.ProtectionDomain;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.slf4j.LoggerFactory;

/** Weaves the barriers into every class that is to have them, loaded already or not. */
@AutoService(Weaving.class)
public final class HeapBarriers implements Weaving {
  /**
   * Whether the JDK's containers have read barriers of their own. {@code
   * -Dpmesh.heap.containers=false} leaves them as they are. That spares all code, also gRPC's and
   * Kafka's, a load and a branch for each read of a collection. It is not the default, since a
   * serialiser or a template that walks into a shared list then gains no label. Use it only where
   * no framework is given shared objects. See journal/heap-barriers.md.
   */
  static final boolean IN_CONTAINERS = !"false".equals(System.getProperty("pmesh.heap.containers"));

  private static volatile boolean weaving;
  private static volatile boolean inCode = true;
  private static Runnable weaveTheLoaded = () -> {};

  @Override
  public void declare(Weaver weaver) {
    ContextChanges.declare(weaver);
  }

  @Override
  public void install(Instrumentation instrumentation) throws ReflectiveOperationException {
    weave(instrumentation);
    JdkNeeds.requireAll();
    ContextChanges.start();
    KnownJvms.useHeadersIfTested(instrumentation);
    Memory.LINKED.start();
    MarkTable.searchOnlyIf(Memory.LINKED::isHashed);
  }

  /**
   * Whether fields, arrays and collections get barriers. {@link OneLabel} may end that for good,
   * also while a class is being woven.
   */
  static boolean areInCode() {
    return inCode;
  }

  static void leaveOutFromNowOn() {
    inCode = false;
  }

  /** A method that is running keeps its old code. */
  static synchronized void weaveAgain() {
    weaveTheLoaded.run();
  }

  /** The label of what scopes have returned to this thread, where no variable keeps it. */
  public static Label ofUntrackedResults() {
    return Variables.untracked();
  }

  /** For code that is too old to reach a shadow: a write that only lists a field notes no name. */
  static void watch(String field) {
    if (weaving) {
      Memory.LINKED.watch(field.hashCode());
    }
  }

  /** Has code in no zone take its exemptions from this enforcer's policy. */
  public static void follow(Gate gate) {
    Actor.follow(gate);
  }

  /**
   * The agent's jar calls this before {@code main}, since a method that is running keeps its old
   * code. The barriers do nothing until an enforcer starts.
   */
  public static synchronized void weave(Instrumentation instrumentation)
      throws ReflectiveOperationException {
    if (weaving) {
      return;
    }
    weaving = true;
    LateAttach.noteTheStack();
    QuickCompiler.useForWeaving(instrumentation);
    Transformer transformer = new Transformer(new LoadedConstants(instrumentation));
    Backing.listThePlain();
    rehearse();
    instrumentation.addTransformer(transformer, true);
    NativeCall.allowWrapping(instrumentation, transformer);
    weaveTheLoaded =
        () ->
            retransform(
                instrumentation,
                Arrays.stream(instrumentation.getAllLoadedClasses())
                    .filter(transformer::covers)
                    .toArray(Class<?>[]::new));
    weaveTheLoaded.run();
  }

  /** Loading a class uses the JDK's containers, so what their barriers run is loaded first. */
  private static void rehearse() {
    JdkNeeds.lost("none");
    Object holder = new Object();
    Cells.of(holder);
    Actor.pass(Stamps.ofAll(holder));
    Actor.pass(Stamps.ofKey(holder, Treatment.of("unlisted")));
    Shown.written(holder);
    Actor.pass(Stamps.ofKeySince(holder, Churn.of(holder), new Churn().round()));
    Stamps.willAdd(holder, holder);
    Stamps.read(holder, false);
    Births.mayHaveAMark(Object.class);
    HeaderStamps.of(holder, (long) Headers.BLANK << Headers.NUMBER_AT);
    Memory.LINKED.clearance().admit(0, new Legend(0, 0, 0, Label.PUBLIC));
    Code.site(new Site(new Site.Position("", "", 0), "", ""));

    ArrayCasts.weave(
        requireNonNull(
            Code.fileOf(Type.getInternalName(SerialForm.class), SerialForm.class.getClassLoader())),
        true);
  }

  /** The JVM refuses all of them for one that it cannot link, such as one for an absent library. */
  private static void retransform(Instrumentation instrumentation, Class<?>... types) {
    try {
      instrumentation.retransformClasses(types);
    } catch (UnmodifiableClassException | LinkageError | InternalError e) {
      if (types.length > 1) {
        retransform(instrumentation, Arrays.copyOfRange(types, 0, types.length / 2));
        retransform(instrumentation, Arrays.copyOfRange(types, types.length / 2, types.length));
      } else if (!(e instanceof NoClassDefFoundError)) {
        // The JVM gives an InternalError for a class that it cannot link, and so never runs.
        leftUnwoven(types[0].getName(), e, !(e instanceof InternalError));
      }
    }
  }

  private static void leftUnwoven(String className, Throwable cause, boolean mayRun) {
    JdkNeeds.lost(className);
    boolean blinds = mayRun && Treatment.of(className) == Treatment.WOVEN;
    if (blinds) {
      Custody.noteUnwoven(className);
    }
    LoggerFactory.getLogger(HeapBarriers.class)
        .warn(
            "{} cannot have the heap's barriers, so {}.",
            className,
            blinds
                ? "all work has the label of all that the process has held, unless the policy"
                    + " lists it under heap_exempt"
                : "what it stores has no label",
            cause);
  }

  private static final class Transformer implements ClassFileTransformer {
    /** They are loaded now, as the JVM shows a transformer no class that loads while it runs. */
    private final Set<String> ofJdk =
        Stream.concat(
                JdkWeaver.TOOLS.keySet().stream(),
                IN_CONTAINERS ? JdkWeaver.containers() : Stream.of())
            .filter(name -> Class.forName(Object.class.getModule(), name.replace('/', '.')) != null)
            .collect(Collectors.toUnmodifiableSet());

    private final LoadedConstants constants;

    Transformer(LoadedConstants constants) {
      this.constants = constants;
    }

    boolean covers(Class<?> type) {
      String name = Type.getInternalName(type);
      if (isOfJdk(type.getClassLoader()) || type.isHidden() || type.isArray()) {
        return ofJdk.contains(name);
      }
      Treatment treatment = Treatment.of(name, type.getClassLoader());
      if (treatment != Treatment.OPAQUE || !constants.anyText(type, ArrayCasts::isASign)) {
        return treatment == Treatment.WOVEN;
      }
      byte[] file = Code.fileOf(name, type.getClassLoader());
      return file != null && ArrayCasts.weave(file, true) != null;
    }

    private static boolean isOfJdk(@Nullable ClassLoader loader) {
      return loader == null || loader == ClassLoader.getPlatformClassLoader();
    }

    @Override
    public byte @Nullable [] transform(
        @Nullable ClassLoader loader,
        @Nullable String name,
        @Nullable Class<?> loaded,
        @Nullable ProtectionDomain domain,
        byte[] file) {
      if (name == null) {
        return null;
      }
      try {
        if (isOfJdk(loader)) {
          boolean wanted = inCode ? ofJdk.contains(name) : JdkWeaver.TOOLS.containsKey(name);
          return wanted ? JdkWeaver.weave(file) : null;
        }
        return switch (Treatment.of(name, loader)) {
          case WOVEN -> ClassWeaver.weave(file, requireNonNull(loader), loaded);
          case OPAQUE -> inCode ? ArrayCasts.weave(file, loaded != null) : null;
          case PLUMBING -> null;
        };
      } catch (AnalyzerException | RuntimeException | LinkageError e) {
        leftUnwoven(name.replace('/', '.'), e, true);
        return null;
      }
    }
  }
}
