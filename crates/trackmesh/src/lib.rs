//! Publisher and subscriber clients for the trackmesh live media relay mesh.
