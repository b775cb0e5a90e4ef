package dev.pmesh.weaver.heap;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.GETFIELD;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.weaver.authors.Family;
import dev.pmesh.weaver.authors.Treatment;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.MethodNode;

/**
 * A framework's object may be part of another, and has no way back to that. So before woven code
 * first stores labelled data in an object of such a class, the class is given barriers: whoever
 * then calls a method that loads a field reads the object as a whole. Other classes pay nothing.
 */
@AutoService(Weaving.class)
public final class Parts implements Weaving {
  private static final ClassValue<Progress> PROGRESS =
      new ClassValue<>() {
        @Override
        protected Progress computeValue(Class<?> type) {
          return new Progress();
        }
      };

  private static volatile @Nullable Instrumentation jvm;

  private static final class Progress {
    volatile boolean wanted;
    volatile boolean woven;
    volatile @Nullable Throwable failure;

    /** Whether its superclasses are woven too. */
    volatile boolean complete;
  }

  @Override
  public void declare(Weaver weaver) {}

  @Override
  public void install(Instrumentation instrumentation) {
    Progress unused = PROGRESS.get(Object.class);
    instrumentation.addTransformer(new Transformer(), true);
    jvm = instrumentation;
  }

  /** Gives the effect of a call that may store in an object of this class. */
  static Effect storing(Access access, Class<?> type) {
    Backing backing = access.backing();
    // A container's contents are stamped, and the JDK's containers have barriers already.
    return backing.isContainer() || !mayHaveBarriers(type) ? access : new Store(access, type);
  }

  /**
   * A matcher's {@code replaceAll} only sounds like a store, and its methods run for each match.
   */
  private static boolean mayHaveBarriers(Class<?> type) {
    return Treatment.of(type.getName(), type.getClassLoader()) == Treatment.OPAQUE
        && !type.isArray()
        && !type.isHidden()
        && type != Matcher.class
        && !type.getPackageName().equals("java.lang")
        && !Family.UNDER_THE_AGENT.has(type);
  }

  private static final class Store implements Effect {
    private final Access access;
    private final Class<?> type;
    private final Progress progress;

    Store(Access access, Class<?> type) {
      this.access = access;
      this.type = type;
      this.progress = PROGRESS.get(type);
    }

    @Override
    public @Nullable Effect before(Object part, @Nullable Object first, @Nullable Object last) {
      if (progress.complete) {
        return access.before(part, first, last);
      }
      if (access.write() != Access.Write.IF_FLUENT) {
        prepare();
      }
      Effect rest = access.before(part, first, last);
      return rest == access ? this : rest;
    }

    @Override
    public Object callback(Object function, Object part, @Nullable Object first) {
      return access.callback(function, part, first);
    }

    @Override
    public void after(Object part, @Nullable Object first, @Nullable Object result) {
      if (result == part || access.write() != Access.Write.IF_FLUENT) {
        prepare();
      }
      access.after(part, first, result);
    }

    private void prepare() {
      if (!progress.complete && Actor.labelOfWrites(Custody.peekZone()) != null) {
        weaveWithSuperclasses(type);
        progress.complete = true;
      }
    }
  }

  /** It takes no lock, as it may load classes. Two threads at worst weave a class twice. */
  private static void weaveWithSuperclasses(Class<?> type) {
    List<Class<?>> unwoven = new ArrayList<>();
    for (Class<?> each = type; each != null; each = each.getSuperclass()) {
      if (mayHaveBarriers(each) && !PROGRESS.get(each).woven) {
        PROGRESS.get(each).wanted = true;
        unwoven.add(each);
      }
    }
    Instrumentation instrumentation = jvm;
    if (unwoven.isEmpty() || instrumentation == null) {
      return;
    }
    try {
      instrumentation.retransformClasses(unwoven.toArray(Class<?>[]::new));
    } catch (UnmodifiableClassException | LinkageError | InternalError e) {
      PROGRESS.get(type).failure = e;
    }
    for (Class<?> each : unwoven) {
      Progress progress = PROGRESS.get(each);
      if (progress.failure != null) {
        throw new IllegalStateException(
            "labelled data cannot be stored in a "
                + type.getName()
                + ", as the class takes no barriers. Store a Sealed value",
            progress.failure);
      }
      progress.woven = true;
    }
  }

  private static final class Transformer implements ClassFileTransformer {
    @Override
    public byte @Nullable [] transform(
        @Nullable ClassLoader loader,
        @Nullable String name,
        @Nullable Class<?> loaded,
        @Nullable ProtectionDomain domain,
        byte[] file) {
      if (loaded == null || !PROGRESS.get(loaded).wanted) {
        return null;
      }
      try {
        ClassNode type = Code.parse(file, 0);
        Code.prepareToRedefine(type);
        if (loader != null) {
          Code.restoreParameterNames(type, loader);
        }
        type.methods.forEach(Parts::weave);
        return Code.write(type);
      } catch (RuntimeException | LinkageError e) {
        PROGRESS.get(loaded).failure = e;
        return null;
      }
    }
  }

  /** A method may pass a field on before it returns, or load it after another thread's store. */
  private static void weave(MethodNode method) {
    AbstractInsnNode[] steps = method.instructions.toArray();
    if ((method.access & ACC_STATIC) != 0
        || method.name.equals(Code.CONSTRUCTOR)
        || Arrays.stream(steps).noneMatch(step -> step.getOpcode() == GETFIELD)) {
      return;
    }
    method.instructions.insert(read(0));
    if (method.desc.startsWith("(L") && method.name.matches("equals|compareTo")) {
      method.instructions.insert(read(1));
    }
    for (AbstractInsnNode step : steps) {
      if (Code.isReturn(step)) {
        method.instructions.insertBefore(step, read(0));
      }
    }
  }

  private static InsnList read(int slot) {
    return Code.of(Code.load(slot), Code.hook("readInJdk"));
  }
}
