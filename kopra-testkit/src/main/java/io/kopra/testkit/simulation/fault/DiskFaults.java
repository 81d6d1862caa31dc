package io.kopra.testkit.simulation.fault;

import io.kopra.testkit.simulation.cluster.Hardware;

/** Faults of disks that keep their synced data. */
final class DiskFaults {
    private DiskFaults() {}

    static void slowSyncs(Fault fault) {
        fault.damageVictims(machine -> machine.getHardware().slowSync.addDelay(fault.drawDurationNanos(0.05, 2)));
    }

    static void hangSyncs(Fault fault) {
        fault.damageVictims(machine -> machine.getHardware().hungSync.addHold());
    }

    static void hangStore(Fault fault) {
        fault.damageVictims(machine -> machine.getHardware().hungStore.addHold());
    }

    static void failSync(Fault fault) {
        fault.damageVictims(machine -> {
            machine.getHardware().disk.setFailsNextSync(true);
            return () -> machine.getHardware().disk.setFailsNextSync(false);
        });
    }

    /** Takes free space below the reserve, and sometimes uses up the reserve too. */
    static void fillDisks(Fault fault) {
        boolean isExhausted = fault.random.drawChance(0.3);
        fault.damageVictims(machine -> {
            Hardware hardware = machine.getHardware();
            hardware.disk.setExhausted(isExhausted);
            fault.addUndoAction(() -> hardware.disk.setExhausted(false));
            return hardware.fullDisk.addHold();
        });
    }
}
