package dev.pmesh.weaver.heap;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_NATIVE;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.POP;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.weaver.files.NativeExit;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.reflect.Member;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * A call of a woven class's native method. It can have no advice, so its callers check it. One that
 * they may not know to be native, as it overrides another, is wrapped as its class is defined.
 */
final class NativeCall extends Site implements Runnable {
  /** The JVM links a native method with this before its name as if it had none. So does JNA. */
  static final String PREFIX = "$$YJP$$";

  private static volatile boolean mayWrap;

  private final String owner;
  private @Nullable NativeExit exit;

  private NativeCall(Position position, String owner) {
    super(position, "native code", owner);
    this.owner = owner.replace('/', '.');
  }

  static void allowWrapping(Instrumentation instrumentation, ClassFileTransformer transformer) {
    if (instrumentation.isNativeMethodPrefixSupported()) {
      instrumentation.setNativeMethodPrefix(transformer, PREFIX);
      mayWrap = true;
    }
  }

  /** Call it once the class's own methods are woven. A loaded class keeps the shape that it has. */
  static void wrapOverrides(ClassNode type, ClassLoader loader, @Nullable Class<?> loaded) {
    for (MethodNode method : List.copyOf(type.methods)) {
      if ((method.access & (ACC_NATIVE | ACC_STATIC | ACC_PRIVATE)) == ACC_NATIVE
          && (loaded == null
              ? mayWrap && mayOverride(type, method, loader)
              : wasWrapped(loaded, method))) {
        String name = PREFIX + method.name;
        type.methods.add(
            new MethodNode(
                ACC_PRIVATE | ACC_FINAL | ACC_NATIVE | ACC_SYNTHETIC,
                name,
                method.desc,
                null,
                null));
        Type shape = Type.getMethodType(method.desc);
        method.access &= ~ACC_NATIVE;
        method.instructions = check(new Position(type.name, method.name, 0), type.name);
        method.instructions.add(Code.load(0));
        method.instructions.add(Code.loadAll(shape.getArgumentTypes(), 1));
        method.visitMethodInsn(INVOKESPECIAL, type.name, name, method.desc, false);
        method.visitInsn(shape.getReturnType().getOpcode(IRETURN));
      }
    }
  }

  /** What a supertype that is not woven declares is not known. */
  private static boolean mayOverride(ClassNode type, MethodNode method, ClassLoader loader) {
    Predicate<Outline> declares =
        above ->
            (!above.name().equals(type.name) && above.methods().contains(method.name + method.desc))
                || above.supertypes().stream()
                    .anyMatch(
                        name -> !name.equals(Code.OBJECT) && Outline.of(name, loader) == null);
    return Outline.find(type.name, loader, declares) != null;
  }

  private static boolean wasWrapped(Class<?> loaded, MethodNode method) {
    return Arrays.stream(loaded.getDeclaredMethods())
        .anyMatch(
            own ->
                own.getName().equals(PREFIX + method.name)
                    && Type.getMethodDescriptor(own).equals(method.desc));
  }

  private static InsnList check(Position position, String owner) {
    return Code.of(
        Code.site(new NativeCall(position, owner)), Code.hook("enterBlindly"), Code.op(POP));
  }

  static void byReflection(Member method) {
    Class<?> type = method.getDeclaringClass();
    if (Outline.of(type) != null) {
      unseen(Type.getInternalName(type), method.getName()).run();
    }
  }

  /** For a call that no woven code names. */
  static Runnable unseen(String owner, String method) {
    return new NativeCall(new Position(owner, method, 0), owner);
  }

  /** Null unless the method is such a one. */
  static @Nullable String ownerOf(MethodInsnNode call, ClassLoader loader) {
    return ownerOf(call.owner, call.name + call.desc, loader);
  }

  static @Nullable String ownerOf(String named, String method, ClassLoader loader) {
    Outline found = Outline.find(named, loader, type -> type.methods().contains(method));
    return found != null && found.natives().contains(method) ? found.name() : null;
  }

  static void weave(Body body, Body.Step step, Position position) {
    String owner = step.code() instanceof MethodInsnNode call ? ownerOf(call, body.loader) : null;
    if (owner != null) {
      body.before(step, check(position, owner));
    }
  }

  /** An initialiser that has read no data only sets its library up. */
  @Override
  public void run() {
    if (!Exits.everGuarded()
        || (Initialisation.unfed() != null && Actor.labelOfWrites(Custody.peekZone()) == null)) {
      return;
    }
    if (exit == null) {
      exit = NativeExit.ofClass(owner);
    }
    exit.call();
  }
}
