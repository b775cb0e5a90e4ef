package dev.pmesh.weaver.runtime;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.V1_5;

import dev.pmesh.weaver.authors.Family;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.security.ProtectionDomain;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Has each {@link Call} announce the class that makes it, which spares its advice a look at the
 * stack. A class that cannot be changed stays as it is, and is only slower.
 */
public final class CallSites implements ClassFileTransformer {
  private static final Pattern HELPER =
      Pattern.compile("Ljava/util/(concurrent/\\w*)?(Collection|Queue|Deque);.*\\)");

  private static final Set<String> PUTS =
      words(
          "add addAll addFirst addLast offer offerFirst offerLast relaxedOffer put putFirst putLast push transfer tryTransfer");
  private static final Set<String> POLLS =
      words("take takeFirst takeLast poll pollFirst pollLast drainTo");
  private static final Set<String> COMPLETES =
      words("complete completeExceptionally cancel set setException setSuccess trySuccess");
  private static final Set<String> GETS = words("get getNow join resultNow");
  private static final Set<String> ASKS = words("isDone isCancelled isCompletedExceptionally");

  /** The rest of the JDK may be needed to transform a class, or only passes calls on. */
  private static final List<String> OF_JDK =
      List.of(
          "java/util/concurrent/ExecutorCompletionService",
          "java/util/concurrent/ThreadPoolExecutor",
          "jdk/internal/net/http/");

  private static final String BRIDGE = Linker.COPY.replace('.', '/');

  private CallSites() {}

  private static Set<String> words(String all) {
    return Set.of(all.split(" ", -1));
  }

  /** Whether a method with this descriptor can be given a queue. */
  public static boolean isOfAHelper(String descriptor) {
    return HELPER.matcher(descriptor).find();
  }

  static void weave(Instrumentation instrumentation) throws ReflectiveOperationException {
    LoadedConstants constants = new LoadedConstants(instrumentation);
    instrumentation.addTransformer(new CallSites(), true);
    retransform(
        instrumentation,
        Arrays.<Class<?>>stream(instrumentation.getAllLoadedClasses())
            .filter(instrumentation::isModifiableClass)
            .filter(type -> covers(type.getClassLoader(), Type.getInternalName(type)))
            .filter(type -> constants.anyMethod(type, CallSites::isAnnounced))
            .toList());
  }

  /** The JVM refuses all for one that it cannot link, such as one for an absent library. */
  private static void retransform(Instrumentation instrumentation, List<Class<?>> types) {
    try {
      instrumentation.retransformClasses(types.toArray(Class<?>[]::new));
    } catch (UnmodifiableClassException | LinkageError | InternalError refused) {
      if (types.size() > 1) {
        retransform(instrumentation, types.subList(0, types.size() / 2));
        retransform(instrumentation, types.subList(types.size() / 2, types.size()));
      }
    }
  }

  private static boolean covers(@Nullable ClassLoader loader, String name) {
    if (!Transformer.isOfJdk(loader)) {
      // An accessor that JDK 17 generates has a loader of its own, and cannot name its class.
      return !name.startsWith("jdk/")
          && !name.startsWith("net/bytebuddy/")
          // Its queues and promises have no advice.
          && (!name.startsWith("io/grpc/netty/shaded/io/netty/")
              || name.contains("GlobalEventExecutor"))
          && !name.startsWith("org/objectweb/asm/");
    }
    for (String prefix : OF_JDK) {
      if (name.startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isAnnounced(String owner, String name) {
    return kindOf(owner, name) != null;
  }

  private static boolean isAQueue(String owner) {
    // Advice uses weak maps, whose own call would take the place of the announced one.
    return (owner.endsWith("Queue") && !owner.endsWith("/ReferenceQueue"))
        || (owner.endsWith("Deque") && !owner.endsWith("/ArrayDeque"));
  }

  private static @Nullable Call kindOf(String owner, String name) {
    if (isAQueue(owner)) {
      return PUTS.contains(name) ? Call.GIVE : POLLS.contains(name) ? Call.TAKE : null;
    }
    if (!owner.endsWith("Future") && !owner.endsWith("FutureTask") && !owner.endsWith("Promise")) {
      return null;
    }

    if (COMPLETES.contains(name)) {
      return Call.GIVE;
    }
    return GETS.contains(name) ? Call.TAKE : ASKS.contains(name) ? Call.ASK : null;
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      @Nullable String name,
      @Nullable Class<?> loaded,
      @Nullable ProtectionDomain domain,
      byte[] bytes) {
    if (name == null || !covers(loader, name)) {
      return null;
    }
    ClassReader file = new ClassReader(bytes);
    if (!CalledMethods.anyIn(
        file, (owner, method) -> isAnnounced(owner, method) || mayMakeAFuture(owner, method))) {
      return null;
    }
    ClassNode type = new ClassNode();
    file.accept(type, 0);
    if ((type.version & 0xFFFF) < V1_5) {
      return null; // It cannot name its own class.
    }
    boolean isAClient = Family.CLIENTS.has(name.replace('/', '.'));
    for (MethodNode method : type.methods) {
      for (AbstractInsnNode step : method.instructions.toArray()) {
        if (method.name.equals("<clinit>")
            && step instanceof MethodInsnNode call
            && mayMakeAFuture(call.owner, call.name)) {
          method.instructions.insertBefore(step, initialising(1));
          method.instructions.insert(step, initialising(-1));
        }
        if (isAClient) {
          makeItsQueueKnown(step);
        }
        if (step.getOpcode() == INVOKEVIRTUAL || step.getOpcode() == INVOKEINTERFACE) {
          announce(type.name, method, (MethodInsnNode) step);
        }
      }
    }
    ClassWriter woven = new ClassWriter(file, ClassWriter.COMPUTE_MAXS);
    type.accept(woven);
    return woven.toByteArray();
  }

  private static void makeItsQueueKnown(AbstractInsnNode step) {
    if (step instanceof TypeInsnNode made
        && made.getOpcode() == NEW
        && made.desc.equals("java/util/concurrent/ConcurrentLinkedQueue")
        && made.getNext().getNext() instanceof MethodInsnNode constructor
        && constructor.name.equals("<init>")) {
      made.desc = Linker.QUEUE.replace('.', '/');
      constructor.owner = made.desc;
    }
  }

  private static boolean mayMakeAFuture(String owner, String name) {
    return (owner.contains("Future") || owner.contains("Promise")) && !isAnnounced(owner, name);
  }

  private static InsnList initialising(int change) {
    InsnList code = new InsnList();
    code.add(new LdcInsnNode(change));
    code.add(new MethodInsnNode(INVOKESTATIC, BRIDGE, "initialising", "(I)V"));
    return code;
  }

  /** The arguments wait in new variables, which no frame names as no jump comes between. */
  @SuppressWarnings("EnumOrdinal")
  private static void announce(String caller, MethodNode method, MethodInsnNode call) {
    Call kind = kindOf(call.owner, call.name);
    if (kind == null) {
      return;
    }
    InsnList before = new InsnList();
    InsnList arguments = new InsnList();
    int announcement = method.maxLocals;
    int slot = announcement + 1;
    for (Type argument : Type.getArgumentTypes(call.desc)) {
      before.insert(new VarInsnNode(argument.getOpcode(ISTORE), slot));
      arguments.add(new VarInsnNode(argument.getOpcode(ILOAD), slot));
      slot += argument.getSize();
    }
    before.add(new InsnNode(DUP));
    before.add(new LdcInsnNode(Type.getObjectType(caller)));
    before.add(
        new LdcInsnNode(
            (isAQueue(call.owner) && isOfAHelper(method.desc) ? Call.HELP : kind).ordinal()));
    before.add(
        new MethodInsnNode(
            INVOKESTATIC,
            BRIDGE,
            "calling",
            "(Ljava/lang/Object;Ljava/lang/Class;I)Ljava/lang/Object;"));
    before.add(new VarInsnNode(ASTORE, announcement));
    before.add(arguments);
    method.instructions.insertBefore(call, before);
    method.instructions.insert(
        call, new MethodInsnNode(INVOKESTATIC, BRIDGE, "called", "(Ljava/lang/Object;)V"));
    method.instructions.insert(call, new VarInsnNode(ALOAD, announcement));
  }
}
